# The CLI did not skip a dead controller

With several URLs in `BATON_URL`, `tenant flush`, `tenant swap` and the token commands failed while the first controller was down, because
only reads and stored operations were repeated. A flush is now repeated too, and the others first find a controller that answers. A
repeatable request also moves on after a 503. `test_token_can_do_everything_while_controllers_are_killed` covers it.
