import sys
from urllib.parse import urlsplit

import django
from django.conf import settings
from django.core.management import call_command
from django.db import connection

url = urlsplit(sys.argv[1])
database = {
    "HOST": url.hostname,
    "PORT": url.port,
    "USER": url.username,
    "PASSWORD": url.password,
    "NAME": url.path[1:],
}
settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", **database}},
    INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth", "django.contrib.sessions"],
    USE_TZ=True,
)
django.setup()


def pause_before_user_table(execute, statement, *arguments):
    if statement.startswith('CREATE TABLE "auth_user" '):
        print("paused", flush=True)
        sys.stdin.readline()
    return execute(statement, *arguments)


with connection.execute_wrapper(pause_before_user_table):
    call_command("migrate", verbosity=0)
