"""Binds the servers of torchft to loopback, and not to all interfaces. `-m` then runs a script."""

import runpy
import socket
import sys
from datetime import timedelta
from http.server import ThreadingHTTPServer
from pathlib import Path

import torchft
from torch.distributed import TCPStore
from torchft.checkpointing import http_transport
from torchft.coordination import LighthouseServer

HOST = "127.0.0.1"


def bind_to_loopback():
    create_server = torchft.manager.ManagerServer
    torchft.manager.ManagerServer = lambda **arguments: create_server(
        **arguments | {"bind": f"{HOST}:0", "hostname": HOST}
    )
    http_transport._IPv6HTTPServer = lambda _, handler: ThreadingHTTPServer((HOST, 0), handler)
    http_transport.HTTPTransport.address = lambda transport: (
        f"http://{HOST}:{transport._server.server_port}/checkpoint/"
    )


def host_store(port=0):
    listener = socket.create_server((HOST, port))
    return TCPStore(
        HOST,
        listener.getsockname()[1],
        is_master=True,
        timeout=timedelta(seconds=60),
        wait_for_workers=False,
        master_listen_fd=listener.detach(),
    )


def start_lighthouse(port, **arguments):
    """Return the server and its address."""
    server = LighthouseServer(bind=f"{HOST}:{port}", **arguments)
    return server, f"http://{HOST}:{port}"


if __name__ == "__main__":
    bind_to_loopback()
    del sys.argv[0]
    sys.path.insert(0, str(Path(sys.argv[0]).parent))
    runpy.run_path(sys.argv[0], run_name="__main__")
