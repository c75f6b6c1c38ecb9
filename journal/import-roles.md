# Owners and roles in an import

The import gave every object to the role `app`. A view or a `SECURITY DEFINER` function acts as its owner, and a table's owner
bypasses its policies, so a view that returned 1 row returned 100.

| Option | Verdict |
| --- | --- |
| Refuse a source with row-level security | Functions and grants change their meaning too, and such users could not move in |
| Keep ordinary owners, and give a superuser's objects to `app` with `BYPASSRLS` | Wrong if the source has a restricted role `app`, or relies on `FORCE ROW LEVEL SECURITY` |
| Keep all owners, and grant `pg_read_all_data` to `app` | That includes `pg_authid` |
| Keep all owners; `app` joins the ordinary ones and gets privileges on the others' objects | Chosen. Schema changes to a superuser's tables need the superuser, as in the source |

`pg_dumpall --roles-only` was not used: it would alter the tenant's own three roles, and omits the database's privileges and settings.

A managed service's `postgres` is no superuser, but a tenant's is. Renaming it would change `current_user` in policies, so the
import first refused the few objects through which others would gain. That stopped ordinary Aurora databases, so it now
[renames the role](managed-import.md) in this case, and says so.
