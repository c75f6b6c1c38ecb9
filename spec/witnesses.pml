/*
 * How a restarted keeper learns that it has lost acknowledged data, which recovery.pml takes for granted.
 * A marker is a batch's number, and a disk is a set of them. Defining WITHOUT_<RULE> removes one rule.
 */

#define MAX_BATCH 5
/* Sets of witnesses. Bits 0 and 1 are the two peers. */
#define BOTH_PEERS 3
#define ETCD 4

typedef Disk {
  byte batches = 1;
  byte last_batch;
  byte witness_peers;
  bit has_unchecked_witness_peers;
  bit needs_peer_recovery;
  bit is_stale;
}
Disk disk, copy;
#define lacks(marker) (((disk.batches >> (marker)) & 1) == 0)

byte etcd_marker, peer_markers[2], local_marker;
bit is_clean_shutdown, has_local_marker;

/* The process. The sets have the witnesses that it has read, that have one of its markers, and that are
   storing its markers. */
bit is_running, is_active, is_confirmed_by_etcd;
byte checked_witnesses, informed_witnesses, current_witnesses, previous_last_batch;

/* The environment. */
byte batch_count, acknowledged_batches;
bit has_copy, has_fault, may_reboot = 1;
/* The witnesses at the time of the copy that have stored no marker since. Until it is empty, the copy is
   from the last marker interval. */
byte pending_witnesses;

inline assign_disk(target, source) {
  target.batches = source.batches;
  target.last_batch = source.last_batch;
  target.witness_peers = source.witness_peers;
  target.has_unchecked_witness_peers = source.has_unchecked_witness_peers;
  target.needs_peer_recovery = source.needs_peer_recovery;
  target.is_stale = source.is_stale;
}

inline sync_batch() {
  batch_count++;
  disk.batches = disk.batches | (1 << batch_count);
  disk.last_batch = batch_count;
  local_marker = batch_count;
  has_local_marker = 1;
}

inline start_process() {
#ifndef WITHOUT_LOCAL_WITNESS
  disk.is_stale = disk.is_stale || (has_local_marker && lacks(local_marker));
#endif
  disk.has_unchecked_witness_peers = disk.has_unchecked_witness_peers || (!has_local_marker && disk.witness_peers != 0);
  previous_last_batch = disk.last_batch;
  current_witnesses = (disk.witness_peers != 0 -> disk.witness_peers : ETCD);
  is_running = 1;
  may_reboot = 1;
  sync_batch();
}

inline stop_process() {
  is_running = 0; is_active = 0; is_confirmed_by_etcd = 0;
  checked_witnesses = 0; informed_witnesses = 0; current_witnesses = 0; previous_last_batch = 0;
}

inline check_etcd() {
  checked_witnesses = checked_witnesses | ETCD;
#ifndef WITHOUT_ETCD_CHECK
  disk.is_stale = disk.is_stale || lacks(etcd_marker);
#endif
  if
  :: is_clean_shutdown && etcd_marker == previous_last_batch -> is_confirmed_by_etcd = 1; disk.has_unchecked_witness_peers = 0
  :: else -> is_confirmed_by_etcd = !disk.needs_peer_recovery
  fi
}

inline check_peer(peer) {
  checked_witnesses = checked_witnesses | (1 << peer);
  disk.is_stale = disk.is_stale || lacks(peer_markers[peer]);
  disk.has_unchecked_witness_peers = disk.has_unchecked_witness_peers && (disk.witness_peers & (1 << peer)) == 0;
}

inline publish_marker(witness, marker) {
  marker = disk.last_batch;
  informed_witnesses = informed_witnesses | witness;
  pending_witnesses = (marker != copy.last_batch -> pending_witnesses & ~witness : pending_witnesses);
}

/* An outage begins or ends. A keeper that loses all witnesses just publishes nothing. */
inline change_witnesses(witnesses) {
  current_witnesses = witnesses;
#ifndef WITHOUT_WITNESS_LIST
  if
  :: disk.has_unchecked_witness_peers -> disk.needs_peer_recovery = disk.needs_peer_recovery || witnesses != ETCD
  :: else -> disk.witness_peers = witnesses & BOTH_PEERS
  fi;
#endif
  sync_batch();
}

#ifdef WITHOUT_PEER_CHECK
#define has_checked_peer true
#else
#define has_checked_peer ((checked_witnesses & BOTH_PEERS) != 0)
#endif
#ifdef WITHOUT_FIRST_MARKER
#define recording_witnesses checked_witnesses
#else
#define recording_witnesses informed_witnesses
#endif
#define can_write (is_running && batch_count < MAX_BATCH)
#define has_checked(witness) ((checked_witnesses & witness) != 0)

active proctype run_keeper() {
  do
  :: d_step { !is_running && batch_count < MAX_BATCH -> start_process() }
  :: d_step { is_running -> stop_process() }
  :: d_step { is_active && (informed_witnesses & ETCD) != 0 ->
       publish_marker(ETCD, etcd_marker); is_clean_shutdown = 1; has_local_marker = 0; stop_process() }
  :: d_step { can_write -> sync_batch(); acknowledged_batches = acknowledged_batches | (is_active << batch_count) }
  :: d_step { is_running && !has_checked(ETCD) -> check_etcd() }
  :: d_step { is_running && !has_checked(1) -> check_peer(0) }
  :: d_step { is_running && !has_checked(2) -> check_peer(1) }
  :: d_step { has_checked(ETCD) -> publish_marker(ETCD, etcd_marker); is_clean_shutdown = 0 }
  :: d_step { has_checked(1) -> publish_marker(1, peer_markers[0]) }
  :: d_step { has_checked(2) -> publish_marker(2, peer_markers[1]) }
  :: d_step { can_write && current_witnesses != 1 -> change_witnesses(1) }
  :: d_step { can_write && current_witnesses != 2 -> change_witnesses(2) }
  :: d_step { can_write && current_witnesses != BOTH_PEERS -> change_witnesses(BOTH_PEERS) }
  :: d_step { can_write && current_witnesses != ETCD -> change_witnesses(ETCD) }
  /* The witnesses confirm the disk. */
  :: d_step { !is_active && is_confirmed_by_etcd && (recording_witnesses & ETCD) != 0 && has_checked_peer &&
              !disk.has_unchecked_witness_peers && !disk.is_stale ->
       is_active = 1; assert((acknowledged_batches & ~disk.batches) == 0) }
  /* Recovery from both peers restores whatever was lost. */
  :: d_step { !is_active && (recording_witnesses & BOTH_PEERS) == BOTH_PEERS ->
       is_active = 1; acknowledged_batches = acknowledged_batches & disk.batches;
       disk.is_stale = 0; disk.needs_peer_recovery = 0 }
  od
}

active proctype inject_faults() {
  do
  :: d_step { !is_running && may_reboot -> has_local_marker = 0; local_marker = 0 }
  :: d_step { !has_copy && !has_fault -> assign_disk(copy, disk); has_copy = 1; pending_witnesses = current_witnesses }
  /* The physical limit: a copy from the last marker interval is restored only within the same boot. */
  :: d_step { !is_running && has_copy && !has_fault && (pending_witnesses == 0 || has_local_marker) ->
       assign_disk(disk, copy); has_fault = 1; may_reboot = (pending_witnesses == 0) }
  /* The last batch is damaged. Unlike a torn one, it has no sector with its old content. */
  :: d_step { !is_running && !has_fault && disk.last_batch != 0 ->
       disk.batches = disk.batches & ~(1 << disk.last_batch); disk.last_batch--; has_fault = 1;
#ifndef WITHOUT_TORN_WRITE_PROOF
       disk.needs_peer_recovery = 1
#endif
     }
  od
}
