"""Compares a pooled session with a dedicated backend of plain PostgreSQL."""

from support.protocol_client import ProtocolClient

SELECT_BACKEND = "SELECT id FROM pg_stat_get_backend_idset() id WHERE pg_stat_get_backend_pid(id) = pg_backend_pid()"


class SessionPair:
    """A session on each server. Both get every request, and their replies must be equal."""

    def __init__(self, urls, **parameters):
        self.pooled, self.dedicated = (ProtocolClient(url, **parameters) for url in urls)
        self.requests = [parameters]

    def execute(self, request):
        self.requests.append(request)
        expected = self.dedicated.execute(request)
        assert self.pooled.execute(request) == expected, "\n".join(map(repr, self.requests[-60:]))
        return expected

    def query(self, request):
        messages = self.execute(request)
        assert all(message[0] != "E" for message in messages), messages
        return [message[1:] for message in messages if message[0] == "D"]

    def get_error(self, request):
        return next(message[3] for message in self.execute(request) if message[0] == "E")

    def get_backend(self):
        """Like every Query message, this drops the unnamed statement."""
        self.dedicated.execute(SELECT_BACKEND)
        return next((message[1] for message in self.pooled.execute(SELECT_BACKEND) if message[0] == "D"), None)

    def close(self):
        self.pooled.close()
        self.dedicated.close()
