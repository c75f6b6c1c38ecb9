/*
 * When a restarted keeper may become active without recovery. A marker is a batch's number, and a disk is a set of
 * them. Any copy of a disk can return at any time. Recovery itself is in exclusions.pml.
 * Defining WITHOUT_<RULE> removes one rule.
 */

#ifndef MAX_BATCH
#define MAX_BATCH 4
#endif
/* Whether the keeper can get a second disk and a second machine. Five batches then give over 150 million states. */
#ifndef HAS_SPARES
#define HAS_SPARES 1
#endif
#define BOTH_PEERS 3

/* A process is named by its first batch. */
typedef Disk {
  bit id;
  byte batches = 1;
  byte last_batch;
  byte last_process;
  byte proving_process;
  byte claim;
  bit is_stale;
  bit is_continuous = 1;
  bit was_continuous;
  bit needs_etcd_check;
  bit has_etcd_lost_markers;
  byte interruption_batch
}
Disk disk, copy, initial_disk;
hidden byte item;
#define lacks(marker) (((disk.batches >> (marker)) & 1) == 0)

/* By disk. A marker of 0 is absent. */
byte etcd_markers[2], local_markers[2];
bit is_clean_shutdown[2];
/* By peer. */
byte peer_claims[2], peer_markers[2];
bit peer_marker_disks[2];
/* By peer: the first process of this keeper that it has heard in its current session with etcd. */
#define NO_PROCESS 255
byte followed_processes[2];
/* ETCD_RESTORE copies etcd together with the disk, and restores it once. */
byte copied_etcd_markers[2];
bit copied_clean_shutdown[2], has_restored_etcd;

/* The process. */
bit is_active, has_checked_etcd, has_published;
byte answering_peers;
/* The clean shutdown that etcd shows and no peer has confirmed; 0 without one. */
byte shutdown_batch;

byte batch_count, acknowledged_batches;
bit has_copy, has_second_disk;

inline assign_disk(target, source) {
  target.id = source.id; target.batches = source.batches; target.last_batch = source.last_batch;
  target.last_process = source.last_process; target.proving_process = source.proving_process;
  target.claim = source.claim; target.is_stale = source.is_stale;
  target.is_continuous = source.is_continuous; target.was_continuous = source.was_continuous;
  target.interruption_batch = source.interruption_batch; target.needs_etcd_check = source.needs_etcd_check;
  target.has_etcd_lost_markers = source.has_etcd_lost_markers
}

inline sync_batch() {
  batch_count++;
  disk.batches = disk.batches | (1 << batch_count);
  disk.last_batch = batch_count;
  local_markers[disk.id] = batch_count
}

inline start_process() {
#ifndef WITHOUT_LOCAL_CHECK
  disk.is_stale = disk.is_stale || lacks(local_markers[disk.id]);
#endif
#ifndef WITHOUT_INTERRUPTION
  if
  :: local_markers[disk.id] == 0 || local_markers[disk.id] < disk.last_process ->
    disk.was_continuous = disk.is_continuous; disk.interruption_batch = disk.last_batch; disk.is_continuous = 0
#ifdef WITHOUT_DURABLE_INTERRUPTION
  :: else -> disk.is_continuous = 1
#else
  :: else
#endif
  fi;
#endif
  sync_batch();
  disk.last_process = batch_count
}

inline stop_process() { is_active = 0; has_checked_etcd = 0; has_published = 0; answering_peers = 0; shutdown_batch = 0 }

inline clear_state() {
  assign_disk(disk, initial_disk); assign_disk(copy, initial_disk);
  for (item : 0 .. 1) {
    etcd_markers[item] = 0; local_markers[item] = 0; is_clean_shutdown[item] = 0;
    peer_claims[item] = 0; peer_markers[item] = 0; peer_marker_disks[item] = 0;
    followed_processes[item] = 0; copied_etcd_markers[item] = 0; copied_clean_shutdown[item] = 0
  }
}

inline await_confirmation() { shutdown_batch = (disk.was_continuous -> disk.interruption_batch : 0) }

#ifdef WITHOUT_ETCD_SESSION
#define has_followed_etcd(peer) true
#else
#define has_followed_etcd(peer) (followed_processes[peer] <= shutdown_batch)
#endif

inline take_copy() {
  assign_disk(copy, disk);
#ifdef ETCD_RESTORE
  for (item : 0 .. 1) { copied_etcd_markers[item] = etcd_markers[item]; copied_clean_shutdown[item] = is_clean_shutdown[item] }
#endif
  has_copy = 1
}

inline check_etcd() {
#ifndef WITHOUT_ETCD_CHECK
  disk.is_stale = disk.is_stale || lacks(etcd_markers[disk.id]);
#endif
  if
  :: etcd_markers[0] == 0 && etcd_markers[1] == 0 ->
    disk.has_etcd_lost_markers = 1; disk.is_continuous = disk.is_continuous && !disk.needs_etcd_check
  :: etcd_markers[disk.id] == 0 && etcd_markers[1 - disk.id] != 0 ->
    disk.is_continuous = disk.is_continuous && disk.proving_process > etcd_markers[1 - disk.id]
#ifdef WITHOUT_CLEAN_SHUTDOWN_PROOF
  :: etcd_markers[disk.id] != 0 && etcd_markers[disk.id] == disk.interruption_batch -> await_confirmation()
#endif
  :: etcd_markers[disk.id] != 0 && is_clean_shutdown[disk.id] && etcd_markers[disk.id] == disk.interruption_batch ->
    await_confirmation()
  :: else
  fi;
  disk.was_continuous = 0; disk.interruption_batch = 0; disk.needs_etcd_check = 0; has_checked_etcd = 1
}

inline publish_marker(is_last) { etcd_markers[disk.id] = disk.last_batch; is_clean_shutdown[disk.id] = is_last; has_published = 1 }

inline poll_peer(peer) {
#ifndef WITHOUT_PEER_CHECK
  disk.is_stale = disk.is_stale || (peer_marker_disks[peer] == disk.id && lacks(peer_markers[peer]));
  disk.needs_etcd_check = disk.needs_etcd_check || (!has_checked_etcd && lacks(peer_markers[peer]));
  disk.is_continuous = disk.is_continuous && !(disk.has_etcd_lost_markers && lacks(peer_markers[peer]));
  disk.was_continuous = disk.was_continuous && !(disk.has_etcd_lost_markers && lacks(peer_markers[peer]));
  shutdown_batch = (disk.has_etcd_lost_markers && lacks(peer_markers[peer]) -> 0 : shutdown_batch);
#endif
  followed_processes[peer] = (followed_processes[peer] == NO_PROCESS -> disk.last_process : followed_processes[peer]);
  peer_markers[peer] = disk.last_process; peer_marker_disks[peer] = disk.id;
  if
  :: peer_claims[peer] > disk.claim -> disk.is_stale = 1; disk.claim = peer_claims[peer]
  :: else -> peer_claims[peer] = disk.claim
  fi;
  answering_peers = answering_peers | (1 << peer)
}

/* The peers supply whatever the disk has lost. */
inline recover_log() {
  acknowledged_batches = acknowledged_batches & disk.batches;
  is_active = 1; disk.is_stale = 0; disk.is_continuous = 1; disk.proving_process = disk.last_process;
  disk.has_etcd_lost_markers = 0
}

#ifdef WITHOUT_CLAIM_OF_STALE_LOG
#define needs_claim (!has_published)
#elif defined(WITHOUT_CLAIM_WITHOUT_ETCD)
#define needs_claim disk.is_stale
#else
#define needs_claim (disk.is_stale || !has_published)
#endif
#define may_activate (!is_active && (!needs_claim || disk.claim == disk.last_process))

#ifdef WITHOUT_FIRST_MARKER
#define has_published has_checked_etcd
#endif
#define has_witnesses \
  (answering_peers != 0 && has_published && !disk.has_etcd_lost_markers || answering_peers == BOTH_PEERS && !disk.needs_etcd_check)
#define can_recover (answering_peers == BOTH_PEERS || answering_peers != 0 && has_published)

/* Each iteration is one fault and one process, which can crash at any step. */
active proctype run_keeper() {
  byte other_machine_marker;
  do
  :: atomic {
    batch_count < MAX_BATCH ->
#ifdef ETCD_RESTORE
    if
    :: !has_copy -> take_copy()
    :: true
    fi;
    if
    :: has_copy && !has_restored_etcd ->
      for (item : 0 .. 1) {
        etcd_markers[item] = copied_etcd_markers[item]; is_clean_shutdown[item] = copied_clean_shutdown[item];
        followed_processes[item] = NO_PROCESS
      }
      has_restored_etcd = 1
    :: true
    fi;
#endif
    if
    :: has_copy -> assign_disk(disk, copy)
    :: HAS_SPARES && !has_second_disk ->
      has_second_disk = 1; disk.id = 1; disk.batches = 1; disk.last_batch = 0; disk.last_process = 0; disk.claim = 0; disk.is_stale = 1
    :: true
    fi;
    if
    :: local_markers[0] = 0; local_markers[1] = 0
    /* The keeper moves to another machine, and later returns to the first one, which has not rebooted. */
    :: HAS_SPARES && other_machine_marker == 0 -> other_machine_marker = local_markers[0]; local_markers[0] = 0; local_markers[1] = 0
    :: other_machine_marker != 0 -> local_markers[0] = other_machine_marker; local_markers[1] = 0; other_machine_marker = 0
    :: true
    fi;
#ifdef ETCD_LOSS
    if
    :: etcd_markers[0] = 0; etcd_markers[1] = 0; is_clean_shutdown[0] = 0; is_clean_shutdown[1] = 0
    :: true
    fi;
#endif
    start_process() }
    do
    :: d_step { !has_copy -> take_copy() }
    :: d_step { !has_checked_etcd -> check_etcd() }
    :: d_step { has_checked_etcd && etcd_markers[disk.id] != disk.last_batch -> publish_marker(0) }
    :: d_step { !is_active && (answering_peers & 1) == 0 -> poll_peer(0) }
    :: d_step { !is_active && (answering_peers & 2) == 0 -> poll_peer(1) }
    :: d_step { shutdown_batch != 0 && (has_followed_etcd(0) || has_followed_etcd(1)) -> disk.is_continuous = 1; shutdown_batch = 0 }
    /* A claim follows answers that would suffice, and needs new ones. */
    :: d_step { !is_active && !may_activate && can_recover -> disk.claim = disk.last_process; answering_peers = 0 }
    :: d_step { may_activate && disk.is_continuous && !disk.is_stale && has_witnesses ->
      is_active = 1; disk.has_etcd_lost_markers = 0; assert((acknowledged_batches & ~disk.batches) == 0) }
    :: d_step { may_activate && answering_peers == BOTH_PEERS -> recover_log() }
    /* A recovery from one peer, with a certificate. */
    :: d_step { may_activate && answering_peers != 0 && has_published ->
#ifndef WITHOUT_REMOVAL_OF_OTHER_DISKS
      etcd_markers[1 - disk.id] = 0;
#endif
      recover_log() }
    :: d_step { is_active && acknowledged_batches == 0 && batch_count < MAX_BATCH - 1 -> sync_batch(); acknowledged_batches = 1 << batch_count }
    :: d_step { has_published -> publish_marker(1); local_markers[disk.id] = 0 }; break
    :: break
    od;
    atomic { stop_process();
    /* Nothing follows the last process, so its final states are made equal. */
    if
    :: batch_count == MAX_BATCH -> clear_state(); other_machine_marker = 0
    :: else
    fi }
  od
}
