"""An HTTP proxy on loopback that answers every request with 403, as a company's proxy does for an internal address.

Arguments: PORT and a file to which it appends each request line. It opens no connection itself.
"""
import socketserver
import sys


class Handler(socketserver.StreamRequestHandler):
    def handle(self):
        request_line = self.rfile.readline()
        while self.rfile.readline().strip():
            pass
        with open(sys.argv[2], "ab") as log_file:
            log_file.write(request_line)
        self.wfile.write(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")


socketserver.ThreadingTCPServer.allow_reuse_address = True
socketserver.ThreadingTCPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
