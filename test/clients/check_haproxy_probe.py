"""Checks that deploy/haproxy.cfg serves a node whose S3 certificate is not from the cluster's authority.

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
from pathlib import Path

answered_probes = threading.Semaphore(0)


class ReadyHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response_only(200)
        self.end_headers()
        answered_probes.release()


def check_probe(directory: Path) -> None:
    certificate_path, key_path = directory / "s3.crt", directory / "s3.key"
    options = "req -x509 -newkey rsa:2048 -nodes -subj /CN=s3 -addext subjectAltName=IP:127.0.0.1"
    command = ["openssl", *options.split(), "-out", str(certificate_path), "-keyout", str(key_path)]
    subprocess.run(command, check=True, capture_output=True)
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server_context.load_cert_chain(certificate_path, key_path)
    node = http.server.ThreadingHTTPServer(("127.0.0.1", 0), ReadyHandler)
    node.socket = server_context.wrap_socket(node.socket, server_side=True)
    threading.Thread(target=node.serve_forever, daemon=True).start()

    listener = socket.create_server(("127.0.0.1", 0))
    config = Path("deploy/haproxy.cfg").read_text().replace("bind :7401", f"bind fd@{listener.fileno()}")
    config = re.sub(r"(  server .*\n)+", f"  server node 127.0.0.1:{node.server_port}\n", config)
    (directory / "haproxy.cfg").write_text(config)
    command = ["haproxy", "-n", "100", "-f", "haproxy.cfg"]
    with subprocess.Popen(command, cwd=directory, pass_fds=[listener.fileno()]) as proxy:
        try:
            for _ in range(3):
                assert answered_probes.acquire(timeout=30), "no probe has reached the node"
            context = ssl.create_default_context(cafile=certificate_path)
            connection = http.client.HTTPSConnection(*listener.getsockname(), context=context, timeout=30)
            connection.request("GET", "/")
            assert connection.getresponse().status == 200
        finally:
            proxy.kill()


if __name__ == "__main__":
    check_probe(Path(sys.argv[1]))
