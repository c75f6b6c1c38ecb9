# Measuring in the reference deployments

**Problem.** The figures of 0.1.0 came from loopback without TLS, against a peer without Baton's compiler settings and huge pages. They
showed 1.7 times the peer, where a deployment had about 1.0.

| Option | Verdict |
| --- | --- |
| One machine controls the others over SSH | Needs accounts and keys |
| Fixed time slots by the wall clock | Loading takes an unpredictable time |
| **Every machine runs the same program, and they exchange values at barriers** | Chosen. One machine is the same code with one host |

- A first run with 128 clients measured only the round trip: 11,600/s for 0.1.0 and 12,400 for the peer. Saturation needs 512 or more.
- PgBouncer looked 19% faster than HAProxy in one run with less steal. In alternation they are equal.
- The peer's two concurrent base backups once failed and ended a series, which was continued in the same order. It now keeps 256 MB of WAL.
- Zones have no added delay, so a round trip inside one costs as much as between two, and it drifts between 3 and 7 ms.

## Three zones

The median and range of three rounds of commit `de0a9b4`. Latency cells list zones 1, 2 and 3; the primary is in zone 1. `old` is 0.1.0.

| Case | System | Transactions/s | Write p50, ms | Write p99, ms | Read p50, ms | Read p99, ms | Primary's CPU, µs | Packets | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| half-peak,rate=13500,client_count=288 | baton | 13,472 (13,454–13,545) | 4.89 (4.29–7.60); 6.47 (4.51–8.91); 6.28 (4.82–11.6) | 10.5 (10.1–14.2); 12.5 (10.8–16.1); 13.8 (9.97–22.1) | 3.03 (2.65–4.53); 4.75 (2.98–5.71); 4.73 (2.94–8.40) | 8.46 (7.99–9.59); 10.6 (9.27–11.5); 12.2 (7.69–19.1) | 254 (235–267) | 8.00 (6.90–8.21) | 0.08 |
| half-peak,rate=13500,client_count=288 | peer-pooled | 13,517 (13,490–13,545) | 10.4 (9.37–12.9); 10.5 (10.1–12.0); 9.69 (9.26–11.0) | 35.2 (31.2–38.5); 32.9 (30.7–42.5); 33.9 (33.4–40.8) | 4.11 (3.95–6.62); 4.68 (4.29–5.91); 3.85 (3.52–4.85) | 22.1 (15.3–23.8); 18.4 (18.1–25.4); 17.7 (17.3–23.3) | 369 (352–374) | 9.76 (9.16–9.86) | 0.10 |
| half-peak,rate=13500,client_count=288 | peer | 13,492 (13,468–13,516) | 10.4 (7.30–10.6); 8.84 (8.09–11.8); 10.2 (7.41–10.3) | 33.6 (28.1–37.6); 35.1 (28.4–40.5); 32.3 (27.4–38.4) | 4.15 (2.48–4.83); 3.34 (3.28–5.34); 4.00 (2.61–4.61) | 13.6 (13.1–17.8); 15.4 (10.3–18.9); 14.1 (12.3–18.2) | 369 (365–370) | 7.24 (7.05–7.95) | 0.22 |
| half-peak,rate=13500,client_count=288 | old | 13,529 (13,522–13,543) | 10.1 (8.94–10.6); 11.0 (8.83–11.5); 9.28 (8.04–10.4) | 30.1 (24.3–45.2); 25.2 (23.6–43.1); 24.1 (22.8–43.1) | 4.82 (4.17–5.52); 5.86 (3.98–5.95); 3.75 (3.16–5.27) | 19.9 (14.3–32.3); 14.5 (12.8–24.0); 14.4 (12.2–21.3) | 338 (334–353) | 7.84 (7.66–8.35) | 0.09 |
| saturated,client_count=512 | baton | 64,176 (61,485–64,596) | 10.3 (9.94–11.2); 10.5 (8.73–12.7); 10.4 (9.52–13.1) | 21.3 (19.6–26.5); 23.1 (20.1–24.3); 23.5 (18.4–27.0) | 6.45 (5.85–7.01); 7.25 (5.80–7.45); 7.22 (6.29–7.67) | 14.6 (12.7–19.5); 15.3 (14.3–18.4); 14.9 (13.4–20.5) | 81.7 (75.0–82.4) | 2.69 (2.66–2.76) | 0.07 |
| saturated,client_count=512 | peer-pooled | 24,429 (22,874–26,013) | 38.1 (35.3–38.2); 37.8 (35.6–38.8); 37.4 (35.9–37.7) | 80.1 (78.0–87.0); 80.3 (79.0–85.9); 83.2 (79.0–83.4) | 15.6 (14.3–17.4); 15.4 (14.6–17.7); 15.0 (14.7–16.7) | 34.3 (29.6–36.0); 33.9 (30.1–34.7); 32.8 (30.8–35.8) | 270 (258–281) | 7.28 (6.92–7.28) | 0.07 |
| saturated,client_count=512 | peer | 25,318 (24,279–25,835) | 54.4 (53.4–55.0); 54.8 (53.9–54.9); 54.2 (54.0–55.9) | 260 (234–269); 258 (234–263); 264 (238–265) | 6.75 (5.83–7.62); 7.36 (6.19–7.99); 6.76 (5.55–8.51) | 22.5 (22.2–24.5); 23.8 (22.0–24.1); 22.3 (21.5–25.8) | 264 (259–270) | 5.09 (4.96–5.32) | 0.16 |
| saturated,client_count=512 | old | 26,492 (26,413–27,955) | 49.8 (48.3–56.0); 50.2 (49.8–56.1); 49.5 (48.2–56.2) | 136 (117–143); 140 (119–141); 136 (113–142) | 7.48 (6.90–8.73); 9.16 (7.27–9.53); 7.38 (7.36–8.50) | 36.8 (36.3–37.9); 37.2 (37.0–37.5); 35.7 (34.8–38.2) | 241 (235–252) | 5.39 (5.25–5.66) | 0.08 |
| saturated,client_count=1400 | baton | 69,978 (61,850–79,152) | 24.5 (22.7–26.8); 22.5 (22.3–28.8); 22.4 (19.8–27.8) | 51.3 (44.8–81.9); 47.6 (43.2–84.5); 48.1 (40.8–84.7) | 18.5 (16.0–18.5); 17.2 (16.3–20.7); 17.3 (13.8–19.6) | 40.2 (34.7–40.3); 38.1 (34.2–42.3); 38.2 (31.8–44.1) | 87.0 (78.5–104) | 2.47 (2.34–2.51) | 0.07 |
| saturated,client_count=1400 | peer-pooled | 21,528 (21,244–21,738) | 84.3 (82.7–85.2); 84.8 (82.1–86.1); 83.2 (81.2–86.1) | 154 (144–160); 157 (144–161); 152 (142–164) | 57.5 (56.4–59.1); 58.7 (56.1–59.2); 57.7 (55.5–58.6) | 95.3 (94.6–110); 97.2 (89.9–108); 102 (88.3–112) | 301 (292–312) | 7.36 (7.11–7.40) | 0.13 |
| saturated,client_count=1400 | peer | 19,963 (19,175–21,876) | 229 (200–252); 230 (200–247); 230 (202–250) | 2,287 (1,125–2,434); 2,333 (1,124–2,379); 2,374 (1,163–2,376) | 6.28 (5.81–6.76); 6.77 (6.12–8.49); 5.88 (5.71–7.41) | 45.6 (42.3–49.2); 45.2 (42.4–50.3); 45.2 (43.8–46.1) | 335 (308–344) | 5.52 (5.46–5.90) | 0.14 |
| saturated,client_count=1400 | old | 19,916 (19,133–20,762) | 214 (198–217); 214 (201–217); 215 (198–217) | 1,232 (962–1,369); 1,224 (1,087–1,290); 1,177 (959–1,389) | 14.3 (11.3–16.6); 16.4 (11.8–18.0); 14.1 (12.3–15.9) | 168 (133–181); 204 (132–226); 155 (132–199) | 355 (332–370) | 6.07 (5.91–6.28) | 0.37 |
| hot-row,seconds=5 | baton | 5,685 (4,526–5,856) | 4.88 (4.75–5.30); 5.77 (4.05–6.04); 5.06 (4.70–6.35) | 13.1 (9.66–25.4); 11.0 (9.95–27.7); 13.4 (10.2–33.5) |  |  | 448 (387–533) | 12.0 (11.7–12.6) | 0.27 |
| hot-row,seconds=5 | peer-pooled | 217 (176–261) | 101 (89.4–134); 85.6 (82.9–131); 112 (85.6–135) | 661 (528–811); 620 (573–793); 663 (589–726) |  |  | 5,809 (5,310–7,146) | 43.3 (42.7–43.6) | 0.23 |
| hot-row,seconds=5 | peer | 239 (235–318) | 79.2 (56.6–106); 76.8 (49.1–91.0); 88.8 (81.3–108) | 625 (530–635); 598 (482–614); 617 (503–653) |  |  | 5,070 (3,891–6,079) | 42.2 (42.0–43.5) | 0.07 |
| hot-row,seconds=5 | old | 241 (232–256) | 82.2 (81.0–88.7); 46.8 (40.1–61.9); 75.1 (68.6–89.4) | 833 (785–985); 753 (724–862); 928 (810–947) |  |  | 4,293 (4,220–4,895) | 35.9 (34.8–37.8) | 0.04 |

With every disk capped at 3,000 IOPS and 125 MiB/s, on seven other machines and commit `2299c01`:

| Case | System | Transactions/s | Write p50, ms | Write p99, ms | Read p50, ms | Read p99, ms | Primary's CPU, µs | Packets | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| half-peak,rate=13500,client_count=288 | baton | 13,496 (13,487–13,514) | 10.0 (5.69–13.7); 5.94 (5.44–7.61); 6.59 (5.38–10.4) | 21.6 (12.6–36.4); 13.4 (12.3–17.7); 14.9 (12.0–21.1) | 7.66 (4.00–10.6); 3.81 (3.46–4.51); 4.29 (3.43–7.54) | 19.5 (10.5–31.8); 10.2 (9.38–10.9); 11.0 (9.85–15.2) | 252 (244–264) | 7.12 (5.97–7.53) | 0.52 |
| half-peak,rate=13500,client_count=288 | peer | 13,507 (13,485–13,525) | 11.8 (9.81–15.3); 10.5 (7.85–11.7); 10.7 (9.34–11.8) | 39.7 (31.6–76.2); 31.9 (30.2–79.9); 34.8 (32.9–79.1) | 4.83 (4.11–8.19); 3.53 (2.98–3.93); 3.94 (3.87–4.56) | 23.1 (14.2–44.1); 12.9 (11.7–44.9); 15.1 (13.9–47.2) | 357 (353–365) | 7.20 (7.03–7.45) | 0.65 |
| half-peak,rate=13500,client_count=288 | old | 13,502 (13,468–13,518) | 14.8 (14.5–15.7); 11.8 (11.7–11.8); 12.2 (11.6–13.6) | 33.9 (31.8–39.6); 28.4 (27.3–37.0); 29.4 (29.2–37.0) | 8.28 (7.18–8.55); 4.43 (4.41–5.09); 4.99 (4.39–7.35) | 22.7 (20.6–23.3); 14.3 (13.5–18.4); 16.6 (15.4–18.2) | 337 (328–341) | 7.47 (7.41–7.75) | 0.47 |
