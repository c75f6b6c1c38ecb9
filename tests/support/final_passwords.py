"""Changes a password between a controller's read of the passwords and the end of the timeline."""

from support.control_plane import ControllerCrasher
from support.items import create_item_tenant, insert_item

CHANGE_PASSWORD = "ALTER ROLE app PASSWORD 'changed'"
# The number of the command's catalog write that ends the timeline.
FINAL_WRITE_NUMBERS = {"restore": 2, "delete": 1}


class RestorableTenant:
    """Starts `cluster` with the tenant `depot`, whose table `item` has the row 1."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._crasher = ControllerCrasher(cluster)
        cluster.start(node_options=self._crasher.node_options)
        self.url = create_item_tenant(cluster, "depot")
        self.admin_url = cluster.get_url("depot", admin=True)
        self._start_time = insert_item(self.url, 1)

    def restore_initial_state(self, command, callback):
        """Returns the result of `callback`, which runs just before `command` ends the timeline."""
        result = self._crasher.call_before_write(FINAL_WRITE_NUMBERS[command], callback)
        if command == "delete":
            self._cluster.run("tenant", "delete", "depot")
        self._cluster.run("tenant", "undelete" if command == "delete" else command, "depot", "--at", self._start_time)
        return result.result(timeout=60)
