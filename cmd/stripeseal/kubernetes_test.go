package main

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"go.yaml.in/yaml/v3"

	"stripeseal/internal/base/tlsconfig"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/command"
	"stripeseal/internal/tools/localcluster"
)

// testPod is a node with the configuration of the manifest, whose paths are under root.
type testPod struct {
	root, configPath, readyURL string
	process                    *exec.Cmd
}

func newTestPod(t *testing.T, token string, port int) *testPod {
	var configMap struct{ Data map[string]string }
	requireNoError(t, yaml.Unmarshal([]byte(readText(t, "../../deploy/kubernetes.yaml")), &configMap))
	root := t.TempDir()
	pod := &testPod{root: root, configPath: filepath.Join(root, "node.toml"), readyURL: fmt.Sprintf("https://localhost:%d/_stripeseal/ready", port+1)}
	config := strings.NewReplacer(`"/run/stripeseal`, `"`+root, `"/`, `"`+root+"/", "15TB", "64MiB",
		"0.0.0.0:7400", fmt.Sprint("127.0.0.1:", port), "0.0.0.0:7401", fmt.Sprint("127.0.0.1:", port+1)).Replace(configMap.Data["node.toml"])
	requireNoError(t, os.WriteFile(pod.configPath, []byte(config), 0o400))
	requireNoError(t, os.WriteFile(filepath.Join(root, "token"), []byte(token), 0o400))
	return pod
}

func (p *testPod) start(t *testing.T) {
	process := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "node", "--config", p.configPath)
	process.Stderr, p.process = t.Output(), process
	requireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
}

func (p *testPod) readCertificate(t *testing.T) string {
	return readText(t, filepath.Join(p.root, "var/lib/stripeseal/node/tls/node.crt"))
}

func TestNodesRunAndRenewWithTheReadOnlyConfigurationOfTheManifest(t *testing.T) {
	const nodeCount = 5
	basePort, err := localcluster.FindFreePorts(2 * nodeCount)
	requireNoError(t, err)
	var addresses []string
	for index := range nodeCount {
		addresses = append(addresses, fmt.Sprint("localhost:", basePort+2*index))
	}
	directory := t.TempDir()
	requireSuccess(t, "init", "--authority", directory, "--no-wait", "--nodes", strings.Join(addresses, ","))
	tlsConfig, err := tlsconfig.LoadClient(filepath.Join(directory, "ca.crt"))
	requireNoError(t, err)
	var pods []*testPod
	for index, address := range addresses {
		pod := newTestPod(t, readText(t, filepath.Join(directory, "tokens", address)), basePort+2*index)
		requireSubstring(t, requireSuccess(t, "node", "--config", pod.configPath, "--check"), address)
		pod.start(t)
		waitForStatusCode(t, http.StatusServiceUnavailable, tlsConfig, pod.readyURL)
		pods = append(pods, pod)
	}
	keys := parseKeys(requireSuccess(t, "init", "--config", pods[0].configPath, "--shards", "5"))
	for _, pod := range pods {
		waitForStatusCode(t, http.StatusOK, tlsConfig, pod.readyURL)
	}
	t.Setenv(command.AccessKeyVariable, keys[0])
	t.Setenv(command.SecretKeyVariable, keys[1])

	pod := pods[0]
	original, config := pod.readCertificate(t), readText(t, pod.configPath)
	requireSuccess(t, "renew", "--authority", directory, "--all", "--address", addresses[0], "--tls-ca", filepath.Join(directory, "ca.crt"))
	renewed := pod.readCertificate(t)
	requireNoError(t, pod.process.Process.Signal(syscall.SIGKILL))
	_ = pod.process.Wait()
	pod.start(t)
	waitForStatusCode(t, http.StatusOK, tlsConfig, pod.readyURL)
	if renewed == original || pod.readCertificate(t) != renewed || readText(t, pod.configPath) != config {
		t.Errorf("expected that the renewed certificate outlasts a restart, and that the configuration is unchanged")
	}
	if output := requireSuccess(t, "node", "reload", "--config", pod.configPath); strings.Contains(output, "other changes") {
		t.Errorf("the reload of an unchanged file printed %q", output)
	}
}
