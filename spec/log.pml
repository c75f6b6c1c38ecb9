/*
 * Election, commit, keeper recovery, membership change and the term check of one log.
 * README.md explains the abstractions. Defining WITHOUT_<RULE> removes one safety rule.
 */

#ifndef WRITERS
#define WRITERS 2
#endif
#ifdef MEMBERSHIP
#define KEEPERS 4
#else
#define KEEPERS 3
#endif
#ifndef LOG_SIZE
#define LOG_SIZE 2
#endif
#define ABSENT 255

/* Generation 0 has the members {0, 1, 2}, generation 2 has {0, 1, 3}, and generation 1 is joint. */
#define has(set, keeper) (((set) >> (keeper)) & 1)
#define has_old_majority(set) (has(set, 0) + has(set, 1) + has(set, 2) >= 2)
#define has_new_majority(set) (has(set, 0) + has(set, 1) + has(set, 3) >= 2)
#ifdef WITHOUT_JOINT_QUORUM
#define is_quorum(set, generation) ((generation) == 0 && has_old_majority(set) || (generation) > 0 && has_new_majority(set))
#else
#define is_quorum(set, generation) (((generation) == 2 || has_old_majority(set)) && ((generation) == 0 || has_new_majority(set)))
#endif

/* Replies to one question. Keeper 0 is the one that can lose its disk and start a new incarnation. */
typedef Replies {
  byte senders;
  bit has_old_incarnation;   /* Keeper 0 replied before it lost its disk. */
  bit knows_new_incarnation; /* Some sender had stored keeper 0's new incarnation. */
}

typedef Keeper {
  byte term;
#ifdef WITHOUT_VOTE_GENERATION
  byte candidate;
#endif
  byte history;  /* The writer whose term history is installed; 0 is the empty history. */
  byte length;
  byte log[LOG_SIZE]; /* The writer of each entry. */
  byte generation;
  bit is_stale;
  bit knows_new_incarnation;
}

mtype = { ELECTING, WRITING, SERVING };

typedef Writer {
  mtype phase = ELECTING;
  byte term;
  byte generation;
  byte term_start[WRITERS + 1]; /* The history: where each term starts, or ABSENT. */
  byte donor_history;
  byte start;   /* While electing, the donor's length. */
  byte length;
  byte log[LOG_SIZE];
  byte target;  /* The position being committed; in phase SERVING, the committed position. */
  Replies replies;
}

Keeper keepers[KEEPERS];
Writer writers[WRITERS + 1]; /* Index 0 holds only the empty history. */
byte stored_generation;

/* Scratch variables of single steps. */
hidden byte item, other, position, rank;

/* A log's (last_log_term, flush_lsn), as one comparable number. */
#define starts_by(history, term, length) (term <= WRITERS && writers[history].term_start[term % (WRITERS + 1)] <= (length))
#define get_last_log_term(history, length) \
  (starts_by(history, 4, length) -> 4 : (starts_by(history, 3, length) -> 3 : \
  (starts_by(history, 2, length) -> 2 : (starts_by(history, 1, length) -> 1 : 0))))
#define get_rank(history, length) (get_last_log_term(history, length) * (LOG_SIZE + 1) + (length))
#ifdef WITHOUT_DONOR_TERM
#define get_donor_rank(history, length) (length)
#else
#define get_donor_rank(history, length) get_rank(history, length)
#endif

#ifdef WITHOUT_RECOVERY
#define is_active(keeper) true
#else
#define is_active(keeper) (!keepers[keeper].is_stale)
#endif

#ifdef WITHOUT_GENERATION_CHECK
#define is_eligible(keeper, expected) is_active(keeper)
#else
#define is_eligible(keeper, expected) (is_active(keeper) && keepers[keeper].generation <= expected)
#endif

#ifdef WITHOUT_INCARNATIONS
#define is_complete(replies, generation) is_quorum(replies.senders, generation)
#else
#define is_complete(replies, generation) \
  (is_quorum(replies.senders, generation) && !(replies.has_old_incarnation && replies.knows_new_incarnation))
#endif

/* Whether a reply can still change the outcome. Leaving the others out keeps the state space small. */
#define is_awaited(tally, keeper, generation) \
  (!is_quorum(tally.senders, generation) && !(keeper == 3 && generation == 0) && !(keeper == 2 && generation == 2))

/* The keeper adopts the generation of the request that it answers. */
inline add_reply(tally, keeper, request_generation) {
  keepers[keeper].generation = request_generation;
  tally.senders = tally.senders | (1 << keeper);
#ifdef RECOVERY
  tally.has_old_incarnation = tally.has_old_incarnation || (keeper == 0 && !keepers[0].knows_new_incarnation);
  tally.knows_new_incarnation = tally.knows_new_incarnation || keepers[keeper].knows_new_incarnation;
#endif
}

inline clear_replies(tally) {
  tally.senders = 0;
  tally.has_old_incarnation = 0;
  tally.knows_new_incarnation = 0;
}

inline truncate_log(keeper, new_length) {
  do
  :: keepers[keeper].length > new_length -> keepers[keeper].length--; keepers[keeper].log[keepers[keeper].length] = 0
  :: else -> break
  od
}

#include "writer.pml"
#ifdef RECOVERY
#include "recovery.pml"
#endif
#ifdef MEMBERSHIP
#include "membership.pml"
#endif
#ifdef TERM_CHECK
#include "term_check.pml"
#endif
#ifdef COMMIT_REPORTS
#include "commit_reports.pml"
#endif

/* With PARTITIONED, odd and even writers reach different majorities: a subset of the behaviors, in which
   counterexamples are found quickly. */
#ifndef PARTITIONED
#define can_reach(writer, keeper) true
#elif defined(MEMBERSHIP)
#define can_reach(writer, keeper) (writer % 2 != keeper % 2)
#else
#define can_reach(writer, keeper) (keeper != 2 * (writer % 2))
#endif

init {
  byte writer, keeper;
  atomic {
    for (writer : 0 .. WRITERS) {
      for (keeper : 0 .. WRITERS) { writers[writer].term_start[keeper] = ABSENT }
    }
    for (writer : 1 .. WRITERS) {
      if
      :: writers[writer].term = writer
      :: writer == 2 -> writers[writer].term = 1 /* Two candidates compete for one term. */
      fi;
      run run_writer(writer);
      for (keeper : 0 .. KEEPERS - 1) {
        if
        :: can_reach(writer, keeper) -> run deliver_requests(writer, keeper)
        :: else
        fi
      }
    }
#ifdef RECOVERY
    run recover_keeper();
#endif
#ifdef MEMBERSHIP
    stored_generation = 1; /* Writers and keepers still start in generation 0. */
    run run_controller();
    for (keeper : 0 .. KEEPERS - 1) { run deliver_configuration(keeper) }
#endif
#ifdef TERM_CHECK
    run run_reader();
    for (keeper : 0 .. KEEPERS - 1) { run deliver_ping(keeper) }
#endif
#ifdef COMMIT_REPORTS
    run count_reports();
    for (keeper : 0 .. KEEPERS - 1) { run deliver_report(keeper) }
    for (writer : REPLY_WRITER + 1 .. WRITERS) { run resolve_from_history(writer) }
#endif
  }
}
