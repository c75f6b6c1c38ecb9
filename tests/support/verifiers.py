"""SCRAM verifiers that PostgreSQL stores in a TOAST table."""

import base64
import hashlib
import hmac
import random


def make_long_verifier(password, salt_bytes):
    salt = random.Random(salt_bytes).randbytes(salt_bytes)
    salted_password = hashlib.pbkdf2_hmac("sha256", password.encode(), salt, 1)
    stored_key = hashlib.sha256(hmac.digest(salted_password, b"Client Key", "sha256")).digest()
    server_key = hmac.digest(salted_password, b"Server Key", "sha256")
    parts = [base64.b64encode(part).decode() for part in (salt, stored_key, server_key)]
    return "SCRAM-SHA-256$1:{}${}:{}".format(*parts)
