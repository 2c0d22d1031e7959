# Scrapes one cluster. Create the credential with: stripeseal credential create --verbs monitor
# Copy the authority's ca.crt here, replace ACCESS_KEY, and put the secret key in the file secret-key.
rule_files: [alerts.yml]

scrape_configs:
  # List every node. One that is missing raises none of its alerts.
  - job_name: stripeseal
    metrics_path: /_stripeseal/metrics
    scheme: https
    tls_config: &tls {ca_file: ca.crt}
    basic_auth: &credential {username: ACCESS_KEY, password_file: secret-key}
    static_configs:
      - targets: ["10.0.0.1:7401", "10.0.0.2:7401", "10.0.0.3:7401", "10.0.0.4:7401", "10.0.0.5:7401", "10.0.0.6:7401", "10.0.0.7:7401"]

  # Three nodes in different racks, at any cluster size: each scrape calls every node.
  - job_name: stripeseal-cluster
    metrics_path: /_stripeseal/metrics/cluster
    scheme: https
    tls_config: *tls
    basic_auth: *credential
    static_configs:
      - targets: ["10.0.0.1:7401", "10.0.0.2:7401", "10.0.0.3:7401"]
