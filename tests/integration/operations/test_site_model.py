"""Random moves, deletions, restores, purges and failed restorations across three sites, compared with a model."""

import contextlib
import copy
import dataclasses
import itertools
import random

import pytest

from support.cluster_logs import keep_logs
from support.control_plane import make_s3_client
from support.items import create_item_tenant, insert_item, list_items
from support.page_store import get_timeline
from support.second_bucket import SecondBucket, replace_objects

STEP_COUNT = 16


@dataclasses.dataclass
class History:
    timelines: list
    rows: list
    rows_by_time: dict
    is_active: bool = True


class Model:
    """The tenant `depot` of each site and of one shared backup."""

    def __init__(self, sites, bucket, generator):
        self.sites, self.bucket, self.generator = sites, bucket, generator
        self.row_ids = itertools.count(1)
        create_item_tenant(sites[0], "depot")
        self.histories = {sites[0]: History([], [], {})}
        self.backup_owner = self.copied_history = None
        self.continue_on_new_timeline(sites[0])

    def continue_on_new_timeline(self, site):
        history, url = self.histories[site], site.get_url("depot")
        assert (list_items(url) or []) == history.rows
        history.is_active = True
        history.timelines.append(get_timeline(site, "depot"))
        history.rows = [*history.rows, next(self.row_ids)]
        time = insert_item(url, history.rows[-1])
        history.rows_by_time[time] = history.rows

    def restore_point(self, site):
        history = self.histories[site]
        time, history.rows = self.generator.choice(list(history.rows_by_time.items()))
        site.run("tenant", "restore", "depot", "--at", time)
        self.continue_on_new_timeline(site)

    def delete_tenant(self, site):
        site.run("tenant", "delete", "depot")
        self.histories[site].is_active = False

    def undelete_tenant(self, site):
        site.run("tenant", "undelete", "depot")
        self.continue_on_new_timeline(site)

    def purge_tenant(self, site):
        site.run("tenant", "delete", "depot", "--purge")
        del self.histories[site]

    def copy_tenant(self, site):
        history = self.histories[site]
        if self.backup_owner not in (None, site) and self.copied_history.timelines[-1] not in history.timelines:
            assert "backup of another cluster" in self.bucket.read_error(site, "create", "--tenant=depot")
            make_s3_client(self.bucket).delete_object(Bucket="baton", Key="baton-backup/index")
        self.bucket.run_backup(site, "create", "--tenant=depot")
        self.backup_owner, self.copied_history = site, copy.deepcopy(history)

    def move_tenant(self, source):
        target = self.generator.choice([site for site in self.sites if site is not source])
        self.delete_tenant(source)
        self.copy_tenant(source)
        present = self.histories.get(target)
        if present and (present.is_active or present.timelines[-1] not in self.copied_history.timelines):
            self.bucket.read_error(target, "restore", "--tenant=depot")
            if self.generator.random() < 0.5:
                return
            self.purge_tenant(target)
        known_timelines = self.histories[target].timelines if target in self.histories else []
        if self.generator.random() < 0.5:
            timeline = self.generator.choice([t for t in self.copied_history.timelines if t not in known_timelines])
            with replace_objects(self.bucket, f"baton-backup/manifests/{timeline}"):
                assert timeline in self.bucket.read_error(target, "restore", "--tenant=depot")
            self.bucket.read_error(target, "create", "--tenant=depot")
            if timeline != self.copied_history.timelines[-1]:
                self.backup_owner = target
        self.bucket.run_backup(target, "restore", "--tenant=depot")
        self.histories[target] = copy.deepcopy(self.copied_history)
        self.continue_on_new_timeline(target)
        if self.backup_owner is target:
            self.copy_tenant(target)

    def run_step(self):
        site = self.generator.choice(list(self.histories))
        if self.histories[site].is_active:
            actions = [self.move_tenant] * 4 + [self.restore_point, self.delete_tenant]
        else:
            actions = [self.undelete_tenant] * 4 + [self.purge_tenant] * (len(self.histories) > 1)
        action = self.generator.choice(actions)
        print(action.__name__, self.sites.index(site))
        action(site)

    def check_restore_points(self):
        for site, history in self.histories.items():
            if not history.is_active:
                self.undelete_tenant(site)
            for index, (time, rows) in enumerate(history.rows_by_time.items()):
                site.run("tenant", "branch", "depot", f"point{index}", "--at", time)
                assert list_items(site.get_url(f"point{index}")) == rows
                site.run("tenant", "delete", f"point{index}", "--purge")


@pytest.mark.parametrize("seed", [1, 2])
def test_every_site_has_the_modeled_rows_at_every_restore_point(tmp_path, bucket, seed):
    with contextlib.ExitStack() as stack:
        sites = [SecondBucket(tmp_path / f"site-{index}") for index in range(3)]
        for site in sites:
            stack.callback(site.destroy)
            stack.enter_context(keep_logs(site))
            site.start()
        model = Model(sites, bucket, random.Random(seed))
        for _ in range(STEP_COUNT):
            model.run_step()
        model.check_restore_points()
