/* Keeper 0 comes back with an empty disk or an older copy, knows it, and recovers from its peers. */

byte polled_peers, recovery_term, recovery_history, recovery_length;

inline lose_data(kept_length) {
  truncate_log(0, kept_length);
  keepers[0].is_stale = 1;
  keepers[0].knows_new_incarnation = 1;
}

/* The peer stores the new incarnation before it answers. */
inline poll_peer(peer) {
  keepers[peer].knows_new_incarnation = 1;
  polled_peers = polled_peers | (1 << peer);
  recovery_term = (keepers[peer].term > recovery_term -> keepers[peer].term : recovery_term);
  if
  :: get_rank(keepers[peer].history, keepers[peer].length) > get_rank(recovery_history, recovery_length) ->
    recovery_history = keepers[peer].history;
    recovery_length = keepers[peer].length
  :: else
  fi
}

inline finish_recovery() {
#ifndef WITHOUT_RECOVERY_TERM
  keepers[0].term = (recovery_term > keepers[0].term -> recovery_term : keepers[0].term);
#endif
#ifndef WITHOUT_RECOVERY_LOG
  if
  :: get_rank(recovery_history, recovery_length) > get_rank(keepers[0].history, keepers[0].length) ->
    keepers[0].history = recovery_history;
    keepers[0].length = recovery_length;
    for (item : 1 .. LOG_SIZE) {
      keepers[0].log[item - 1] = (item <= recovery_length -> writers[recovery_history].log[item - 1] : 0)
    }
  :: else
  fi;
#endif
  keepers[0].is_stale = 0;
  polled_peers = 0; recovery_term = 0; recovery_history = 0; recovery_length = 0;
}

#ifdef WITHOUT_RECOVERY_QUORUM
#define has_enough_answers (polled_peers != 0)
#else
#define has_enough_answers has_old_majority(polled_peers)
#endif

proctype recover_keeper() {
  if
  :: d_step { lose_data(0); keepers[0].term = 0; keepers[0].history = 0 }
  :: d_step { keepers[0].length > 0 -> rank = keepers[0].length - 1; lose_data(rank) }
  :: d_step { keepers[0].term = writers[keepers[0].history].term; lose_data(LOG_SIZE) }
  fi;
  do
  :: d_step { keepers[0].is_stale && !has(polled_peers, 1) -> poll_peer(1) }
  :: d_step { keepers[0].is_stale && !has(polled_peers, 2) -> poll_peer(2) }
  :: d_step { keepers[0].is_stale && has_enough_answers -> finish_recovery() }
  od
}
