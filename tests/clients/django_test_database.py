"""Runs "django test" with a tenant's URL. The test prints the name of its database."""

import sys
from urllib.parse import urlsplit

import django
from django.conf import settings
from django.core.management import call_command
from django.db import connection
from django.test import TestCase


class DatabaseTest(TestCase):
    def test_connection(self):
        with connection.cursor() as cursor:
            cursor.execute("SELECT current_database()")
            print(cursor.fetchone()[0])


if __name__ == "__main__":
    url = urlsplit(sys.argv[1])
    database = {"NAME": url.path[1:], "USER": url.username, "PASSWORD": url.password, "HOST": url.hostname}
    settings.configure(DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "PORT": url.port, **database}})
    django.setup()
    call_command("test", "__main__", interactive=False, verbosity=0)
