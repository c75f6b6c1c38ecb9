# The comparison in three zones

## The question

On one machine a round trip costs microseconds, and Baton's keepers, page servers and proxies compete with its compute for the cores. That cannot show
what page stamps gain when a commit takes milliseconds, nor what a page read costs then. So: with a primary on a machine of its own, what are the sustained rate,
the saturated rate and the rates of transactions with several statements, against the peer's?

The smallest deployment that answers it is the reference one, with seven machines: a primary with 8 cores, three storage machines with 4, and three client machines with 8.
