#!/usr/bin/python3
"""An etcd that, as a founder, leaves the leader's question for its version unanswered, and ends."""

import os
import signal
import socket
import ssl
import sys


def hold_question(url: str) -> None:
    host, port = url.removeprefix("https://").split(":")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain("certificate.pem", "key.pem")
    listener = tls.wrap_socket(socket.create_server((host, int(port))), server_side=True)
    while True:
        try:
            peer, _ = listener.accept()
            if peer.recv(4096).startswith(b"GET /version"):
                break
            peer.close()
        except OSError:
            pass
    listener.close()
    # The child keeps the connection open, as a paused machine does.
    if os.fork() == 0:
        signal.pause()
    os._exit(1)


if "--initial-cluster-state=new" in sys.argv:
    flag = "--listen-peer-urls="
    hold_question(next(word for word in sys.argv if word.startswith(flag)).removeprefix(flag))
os.environ["PATH"] = os.environ["PATH"].split(":", 1)[1]
os.execvp("etcd", ["etcd", *sys.argv[1:]])
