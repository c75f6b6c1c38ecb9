# Further databases from a tenant's URL

The database name selects the tenant, so `\c postgres` and `pg_dumpall` failed with "tenant does not exist".

| Option | Result |
| --- | --- |
| Add `?options=-c baton.tenant=NAME` to the URL | Rejected: libpq would then ignore `PGOPTIONS` without a message, and programs that append `?sslmode=...` would break |
| Put the tenant into the user name | Rejected: the URL's user would no longer be a role, and URLs that are already in use would not work |
| Identify the tenant by its generated password | Chosen. No URL changes |

The proxy never sees a password, and SCRAM sends the salt before the proof. It therefore uses one salt for all
tenants, and tests the proof against the catalog's password of each. It then checks that password against the role's
current verifier, so a password that SQL has replaced is refused. If two tenants match, as after `--keep-passwords`, it
refuses the connection instead of choosing one.

The first such login on a proxy computes one PBKDF2 hash per tenant, and later ones one HMAC per tenant, on a separate
thread. This was not measured with thousands of tenants. Only PostgreSQL's own programs take this path, so an
application with a mistyped tenant name still gets its error before any password exchange.
