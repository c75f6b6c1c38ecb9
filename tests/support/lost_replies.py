"""Loses the replies to committed requests in a crash."""

import contextlib

from faults.configuration import PRIMARY_PORT
from support.links import connect_through, drop_link_replies, set_packet_rules
from support.protocol_client import ProtocolClient
from support.storage import get_value
from support.waiting import wait_until


@contextlib.contextmanager
def lose_replies(cluster, name, start, requests, row_count):
    """Yields a client of the new tenant `name` that has executed `start`, and awaits the replies to `requests`.

    The primary crashes once they have committed `row_count` rows in the table `item`.
    """
    set_packet_rules()
    cluster.create_tenant(name)
    client = ProtocolClient(cluster.get_url(name), host=cluster.hosts["proxy-1"], port=PRIMARY_PORT)
    with contextlib.closing(client), connect_through(cluster, "proxy-2", name) as observer:
        observer.execute("CREATE TABLE item (id int)")
        client.query(start)
        reset_links = drop_link_replies(cluster)
        client.socket.sendall(requests)
        wait_until(lambda: get_value(observer, "SELECT count(*) FROM item") == row_count, "the commits")
        cluster.kill_primary(name)
        reset_links()
        yield client
