#!/usr/bin/env python3
"""A cluster without a job moves its log to a bucket that refuses writes, and serves reads. The status does not say so.
Cause: without a job, only a trial read tells it of the bucket (V231). With --control the bucket refuses reads too."""
from lib_rollbacks import *
import socketserver, threading

s3, refused, methods = S3(), [], []
DENIED = b"<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"


class Gate(socketserver.StreamRequestHandler):
    """Passes one request on to the bucket, unless its method is among `methods`."""

    def handle(self):
        head = list(iter(lambda: self.rfile.readline().rstrip(), b""))
        if not head:
            return
        body = self.rfile.read(sum(int(it.split(b":")[1]) for it in head if it.lower().startswith(b"content-length:")))
        if (method := head[0].split()[0].decode()) in methods:
            refused.append(method)
            return self.wfile.write(b"HTTP/1.1 403 Forbidden\r\nconnection: close\r\ncontent-length: %d\r\n\r\n%s" % (len(DENIED), DENIED))
        with socket.create_connection(("127.0.0.1", s3.port)) as bucket:
            bucket.sendall(b"\r\n".join([*head, b"connection: close", b"", body]))
            shutil.copyfileobj(bucket.makefile("rb"), self.wfile)


gate = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Gate)
gate.daemon_threads = True
threading.Thread(target=gate.serve_forever, daemon=True).start()
c = Cluster("--machines", "1", "--workers", "0", "--partitions", "1", "--connections", saved(s3.toml(gate.server_address[1]), "toml"))
c.weir("set", "recode_interval", "1s")
methods += ["PUT", "GET"] if CONTROL else ["PUT"]
assert until(lambda: offer(c)[0] is not None and (CONTROL or "PUT" in refused), 120, 1), "no broker has tried to write"
is_shown = until(lambda: any("bucket" in it for it in c.status()["problems"]), 20, 1)
verdict(not is_shown, f"after {len(refused)} refusals: {sentence(c)}")
