# The storage quota refused TRUNCATE in a procedure

At the quota, `CALL` of a procedure that truncates an indexed table failed with `53100`, whose hint says that `TRUNCATE` still works.
`TRUNCATE` writes the first page of each new index, and its exemption read the command tag of the client's statement, which was `CALL`.
The exemption now follows the innermost utility statement. `test_storage_quota_refuses_only_growth` covers it.
