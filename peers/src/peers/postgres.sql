CREATE TABLE kv (k bytea PRIMARY KEY, v bytea NOT NULL);
-- Values do not compress.
ALTER TABLE kv ALTER v SET STORAGE EXTERNAL;

-- A group of commits, as one transaction and one round trip. A function's statements run in order.
CREATE FUNCTION write(
    new_keys bytea[], new_values bytea[], put_keys bytea[], put_values bytea[],
    counters bytea[], amounts bigint[], deleted bytea[], starts bytea[], ends bytea[]
) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO kv SELECT unnest(new_keys), unnest(new_values);
    MERGE INTO kv USING unnest(put_keys, put_values) AS put(k, v) ON kv.k = put.k
        WHEN MATCHED THEN UPDATE SET v = put.v
        WHEN NOT MATCHED THEN INSERT VALUES (put.k, put.v);
    IF cardinality(counters) > 0 THEN
        MERGE INTO kv USING unnest(counters, amounts) AS add(k, by) ON kv.k = add.k
            WHEN MATCHED THEN
                UPDATE SET v = decode((encode(v, 'escape')::bigint + add.by)::text, 'escape')
            WHEN NOT MATCHED THEN INSERT VALUES (add.k, decode(add.by::text, 'escape'));
    END IF;
    IF cardinality(deleted) > 0 THEN
        DELETE FROM kv WHERE k = ANY(deleted);
    END IF;
    IF cardinality(starts) > 0 THEN
        DELETE FROM kv USING unnest(starts, ends) AS range(low, high) WHERE k >= low AND k < high;
    END IF;
END $$;
