"""plain_bucket.py HOST PORT FOLDER: as little of S3 as a fleet's bucket needs. Objects are files in FOLDER."""

import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path


class Bucket(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def file(self):
        return Path(sys.argv[3]) / self.path.rsplit("/", 1)[1]

    def answer(self, status, body=b"", extra=()):
        self.send_response(status)
        usual = [("Content-Length", len(body)), ("ETag", '"0"'), ("Last-Modified", self.date_time_string())]
        for name, value in [*usual, *extra]:
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def do_PUT(self):
        self.file().write_bytes(self.rfile.read(int(self.headers["Content-Length"])))
        self.answer(200)

    def do_DELETE(self):
        self.file().unlink(missing_ok=True)
        self.answer(204)

    def do_GET(self):
        if not self.file().is_file():
            return self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
        whole = self.file().read_bytes()
        if "Range" not in self.headers:
            return self.answer(200, whole)
        first, last = (int(number) for number in self.headers["Range"].removeprefix("bytes=").split("-"))
        last = min(last, len(whole) - 1)
        return self.answer(206, whole[first : last + 1], [("Content-Range", f"bytes {first}-{last}/{len(whole)}")])

    do_HEAD = do_GET


ThreadingHTTPServer((sys.argv[1], int(sys.argv[2])), Bucket).serve_forever()
