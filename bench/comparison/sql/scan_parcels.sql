-- True if the scan returns the identifiers from 1 to the greatest one.
SELECT count(*) = max(id) AND 2 * sum(id) = count(*) * (count(*) + 1) FROM parcel WHERE address <> '';
