/* The controller replaces keeper 2 with keeper 3 through a joint configuration. */

/* The sync point bounds every election and commit of generation 0. */
byte sync_term, sync_rank, synced_keepers;
bit has_sync_point;

#ifdef WITHOUT_SYNC_POSITION
#define has_sync_position true
#else
#define has_sync_position (get_rank(K.history, K.length) >= sync_rank)
#endif

proctype run_controller() {
  d_step { has_old_majority(synced_keepers) -> has_sync_point = 1; synced_keepers = 0 }
  d_step { has_new_majority(synced_keepers) -> stored_generation = 2; synced_keepers = 0; has_sync_point = 0; sync_term = 0; sync_rank = 0 }
}

inline confirm_configuration() {
  K.generation = 1;
  synced_keepers = synced_keepers | (1 << keeper);
}

proctype deliver_configuration(byte keeper) {
  do
  :: d_step {
       stored_generation == 1 && !has_sync_point && keeper != 3 && !has_old_majority(synced_keepers) ->
       sync_term = (K.term > sync_term -> K.term : sync_term);
       rank = get_rank(K.history, K.length);
       sync_rank = (rank > sync_rank -> rank : sync_rank);
       confirm_configuration()
     }
  :: d_step {
       stored_generation == 1 && has_sync_point && keeper != 2 && !has_new_majority(synced_keepers) && has_sync_position ->
#ifndef WITHOUT_SYNC_TERM
       K.term = (sync_term > K.term -> sync_term : K.term);
#endif
       confirm_configuration()
     }
  od
}
