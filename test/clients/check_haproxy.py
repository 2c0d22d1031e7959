"""Checks the HAProxy configurations in deploy/ against mock nodes.

The argument is a directory for the files of the check.
"""

import http.client
import http.server
import re
import socket
import ssl
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

LEADER_ID = 2
answered_probes = threading.Semaphore(0)


class NodeHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response_only(200)
        self.send_header("Node-Port", str(self.connection.getsockname()[1]))
        if self.headers.get("X-Stripeseal-Locate") == "*":
            self.send_header("X-Stripeseal-Leader", f"{LEADER_ID}, https://leader:7401")
        self.end_headers()
        if self.path == "/_stripeseal/ready":
            answered_probes.release()


class KeepAliveHandler(NodeHandler):
    """Names the proxy's connection in each response."""

    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        self.send_response_only(204 if self.command == "DELETE" else 200)
        self.send_header("Proxy-Port", str(self.client_address[1]))
        self.send_header("X-Stripeseal-Leader", "1, https://leader:7401")
        self.send_header("Content-Length", "0")
        self.end_headers()

    def do_DELETE(self) -> None:
        self.do_GET()


def create_certificate(directory: Path) -> None:
    """Write the files that the configurations name."""
    certificate_path, key_path = directory / "stripeseal-ca.crt", directory / "s3.key"
    options = "req -x509 -newkey rsa:2048 -nodes -subj /CN=s3 -addext subjectAltName=IP:127.0.0.1"
    command = ["openssl", *options.split(), "-out", str(certificate_path), "-keyout", str(key_path)]
    subprocess.run(command, check=True, capture_output=True)
    (directory / "stripeseal.pem").write_text(certificate_path.read_text() + key_path.read_text())


def start_node(directory: Path, handler: type[NodeHandler] = NodeHandler) -> int:
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server_context.load_cert_chain(directory / "stripeseal.pem")
    node = http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler)
    node.socket = server_context.wrap_socket(node.socket, server_side=True)
    threading.Thread(target=node.serve_forever, daemon=True).start()
    return node.server_port


@contextmanager
def run_proxy(directory: Path, name: str, node_ports: list[int]) -> Iterator[http.client.HTTPSConnection]:
    listener = socket.create_server(("127.0.0.1", 0))
    config = Path("deploy", name).read_text().replace("bind :7401", f"bind fd@{listener.fileno()}")
    servers = "".join(f"  server node-{index + 1} 127.0.0.1:{port}\n" for index, port in enumerate(node_ports))
    config = re.sub(r"(  server .*\n)+", servers, config).replace("/etc/haproxy/", "")
    (directory / name).write_text(config)
    command = ["haproxy", "-n", "100", "-f", name]
    with subprocess.Popen(command, cwd=directory, pass_fds=[listener.fileno()]) as proxy:
        try:
            context = ssl.create_default_context(cafile=directory / "stripeseal-ca.crt")
            yield http.client.HTTPSConnection(*listener.getsockname(), context=context, timeout=30)
        finally:
            proxy.kill()


def find_serving_port(connection: http.client.HTTPSConnection, path: str) -> int:
    connection.request("GET", path)
    with connection.getresponse() as response:
        assert response.status == 200
        assert "X-Stripeseal-Leader" not in response.headers
        response.read()
        return int(response.headers["Node-Port"])


def check_probe(directory: Path) -> None:
    """The node's S3 certificate is not from the cluster's authority."""
    node_port = start_node(directory)
    with run_proxy(directory, "haproxy.cfg", [node_port]) as connection:
        for _ in range(3):
            assert answered_probes.acquire(timeout=30), "no probe has reached the node"
        assert find_serving_port(connection, "/") == node_port


def check_affinity(directory: Path) -> None:
    node_ports = [start_node(directory) for _ in range(3)]
    leader_port = node_ports[LEADER_ID - 1]
    with run_proxy(directory, "haproxy-affinity.cfg", node_ports) as connection:
        first_ports = {find_serving_port(connection, f"/tiles/{index}-slide_files/0/0_0.jpeg") for index in range(6)}
        assert first_ports != {leader_port}, "slides without a known leader are not balanced"
        ports = [find_serving_port(connection, f"/tiles/0-slide_files/{level}/1_2.jpeg") for level in range(1, 13)]
        # A late probe on a busy machine takes the leader out of use for a moment.
        assert ports.count(leader_port) > len(ports) * 2 // 3, f"the ports are {ports}, expected {leader_port}"


def check_writes_without_an_id(directory: Path) -> None:
    """The next request on a node's connection confirms a response, so it must be from the same caller."""
    node_ports = [start_node(directory, KeepAliveHandler) for _ in range(2)]
    with run_proxy(directory, "haproxy-affinity.cfg", node_ports) as connection:

        def list_proxy_ports(query: str, headers: dict[str, str]) -> set[str]:
            ports = set()
            for index in range(4):
                connection.request("DELETE", f"/tiles/{index}/tile{query}", headers=headers)
                with connection.getresponse() as response:
                    response.read()
                    ports.add(response.headers["Proxy-Port"])
            connection.close()
            return ports

        sdk_headers = {"amz-sdk-invocation-id": "a"}
        for headers in ({}, sdk_headers | {"User-Agent": "rclone/v1"}):
            ports = [list_proxy_ports("", headers) for _ in range(5)]
            assert all(len(own) == 1 for own in ports), f"a caller's writes have used several connections: {ports}"
            assert len(set().union(*ports)) == len(ports), f"callers have shared a connection: {ports}"
        for query, headers in (("", sdk_headers), ("?strict-ticket=a", {})):
            ports = [list_proxy_ports(query, headers) for _ in range(10)]
            assert len(set().union(*ports)) < len(ports), f"writes with an ID have shared no connection: {ports}"


def check_server_lists() -> None:
    """The examples have the nodes of the manual, and the options that a machine's failure needs."""
    hosts = re.findall(r"(10\.0\.0\.\d+):7400", Path("docs/deployment.md").read_text().partition("--nodes ")[2].splitlines()[0])
    assert hosts, "docs/deployment.md has no --nodes"
    for name in ("haproxy.cfg", "haproxy-affinity.cfg"):
        config = Path("deploy", name).read_text()
        for section in re.split(r"(?m)^(?:listen|backend) ", config)[1:]:
            listed = re.findall(r"(?m)^  server \S+ (\S+):7401 tcp-ut ", section)
            assert listed == hosts, f"{name} lacks a node or tcp-ut"
        for option in ("redispatch 1", "srvtcpka"):
            assert f"  option {option}\n" in config, f"{name} lacks option {option}"
    targets = Path("deploy/prometheus.yml").read_text()
    assert all(f'"{host}:7401"' in targets for host in hosts), "prometheus.yml lacks a node"


if __name__ == "__main__":
    check_server_lists()
    create_certificate(Path(sys.argv[1]))
    check_probe(Path(sys.argv[1]))
    check_affinity(Path(sys.argv[1]))
    check_writes_without_an_id(Path(sys.argv[1]))
