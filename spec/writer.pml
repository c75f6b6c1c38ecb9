/* A writer's election and commit, and the keepers' handling of its requests. */

#define W writers[writer]
#define K keepers[keeper]

/* P1 and P2: what an earlier term committed, at any time, is part of what a later serving term inherited. */
inline check_commits_are_inherited() {
  for (item : 1 .. WRITERS) {
    for (other : 1 .. WRITERS) {
      if
      :: writers[item].phase == SERVING && writers[other].phase == SERVING && writers[item].term < writers[other].term ->
        assert(writers[item].target <= writers[other].start);
        for (position : 1 .. writers[item].target) {
          assert(writers[item].log[position - 1] == writers[other].log[position - 1])
        }
      :: else
      fi
    }
  }
  skip /* A d_step cannot end with a loop. */
}

/* Adopts the donor's log, adds `entry_count` entries, and sets out to commit all but `uncommitted_count`. */
inline win_election(entry_count, uncommitted_count) {
  for (item : 1 .. WRITERS) {
    /* P2: one writer per term. */
    assert(item == writer || writers[item].term != W.term || writers[item].phase == ELECTING);
    W.term_start[item] = (writers[W.donor_history].term_start[item] <= W.start -> writers[W.donor_history].term_start[item] : ABSENT)
  }
  W.term_start[W.term] = W.start;
  W.length = W.start + entry_count;
  for (item : W.start + 1 .. W.length) { W.log[item - 1] = writer }
  W.target = W.length - uncommitted_count;
  W.donor_history = 0;
  clear_replies(W.replies);
  W.phase = WRITING;
}

#define has_won (W.phase == ELECTING && is_complete(W.replies, W.generation))
#ifdef WITHOUT_COMMIT_QUORUM
#define has_committed (W.replies.senders != 0)
#else
#define has_committed is_complete(W.replies, W.generation)
#endif

proctype run_writer(byte writer) {
  do
  :: d_step { has_won -> win_election(0, 0) }
  :: d_step { has_won && W.start < LOG_SIZE -> win_election(1, 0) }
  :: d_step { has_won && W.start + 2 <= LOG_SIZE -> win_election(2, 1) }
  :: d_step { has_won && W.start + 2 <= LOG_SIZE -> win_election(2, 0) }
#ifdef WITHOUT_TERM_START_COMMIT
  :: d_step { has_won && W.start > 0 -> win_election(0, 1) }
#endif
  :: d_step { W.phase == WRITING && has_committed -> W.phase = SERVING; W.generation = 0; clear_replies(W.replies); check_commits_are_inherited() }
  :: d_step { W.generation < stored_generation && W.phase != SERVING && W.replies.senders == 0 -> W.generation++ }
#ifdef WITHOUT_VOTE_GENERATION
  /* A candidate that has asked for votes keeps its term in a new configuration, and keepers grant it again. */
  :: d_step { W.generation < stored_generation && W.phase == ELECTING && W.start == 0 -> W.generation++; clear_replies(W.replies) }
#endif
  od
}

/* Truncates at the first position that the two histories assign to different terms. */
inline install_history() {
#ifndef WITHOUT_TRUNCATION
  position = 0;
  do
  :: position < K.length && get_last_log_term(K.history, position) == get_last_log_term(writer, position) -> position++
  :: else -> break
  od;
  truncate_log(keeper, position);
#endif
  K.history = writer;
  K.term = (K.term < W.term -> W.term : K.term);
}

inline record_vote() {
#ifdef WITHOUT_VOTE_GENERATION
  K.candidate = writer;
#endif
  if
  :: W.replies.senders == 0 || get_donor_rank(K.history, K.length) > get_donor_rank(W.donor_history, W.start) ->
    W.donor_history = K.history;
    W.start = K.length;
    for (item : 1 .. LOG_SIZE) { W.log[item - 1] = K.log[item - 1] }
  :: else
  fi;
  add_reply(W.replies, keeper, W.generation);
}

#ifdef WITHOUT_SINGLE_VOTE
#define can_vote (W.term >= K.term)
#elif defined(WITHOUT_VOTE_GENERATION)
#define can_vote (W.term > K.term || W.term == K.term && K.candidate == writer)
#else
#define can_vote (W.term > K.term)
#endif
#ifdef WITHOUT_FENCING
#define is_unfenced true
#else
#define is_unfenced (W.term >= K.term)
#endif
#define has_term (W.phase == WRITING || W.phase == SERVING)
#define is_attached (has_term && K.history == writer && is_unfenced)

/* A request can take effect at any later time, or never. */
proctype deliver_requests(byte writer; byte keeper) {
  do
  :: d_step { W.phase == ELECTING && can_vote && is_eligible(keeper, W.generation) && is_awaited(W.replies, keeper, W.generation) -> K.term = W.term; record_vote() }
  :: d_step { has_term && is_unfenced && K.history != writer && is_active(keeper) -> install_history() }
  :: d_step { is_attached && K.length < W.length -> K.log[K.length] = W.log[K.length]; K.length++ }
  :: d_step { is_attached && W.phase == WRITING && K.length >= W.target && is_eligible(keeper, W.generation) && is_awaited(W.replies, keeper, W.generation) -> add_reply(W.replies, keeper, W.generation) }
  od
}
