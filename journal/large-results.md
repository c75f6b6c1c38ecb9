# Large results

**Problem.** Results of 50,000 rows ran at 0.72 times the rate of 0.1.0 (54 against 75/s), because the link adds an encryption and several copies.

| Change, in a prototype on 8 cores | Result |
| --- | --- |
| The proxy appends runs of rows at once, and sends 15 TLS records per system call (measured together) | Its CPU time per result fell from 29 to 20 ms; 0.88 times 0.1.0 |
| The gateway reads events in place | 0.99 times |

Measured again on 32 cores with 1.2 to 1.9 cores of steal, a result takes 1,270 to 1,340 instead of 3,650 to 3,700 packets, and 117 to 126 instead of
138 ms of the machine's CPU time. The rate showed no gain: 51, 71 and 69/s against 60 and 68/s. The old code's third run had no steal, and gave 86/s with 124 ms.
