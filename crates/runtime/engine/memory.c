/* Allocating and freeing.

   A call makes a few hundred small blocks and frees them all. The engine's pages would be emptied,
   given back and set up again for each call, so the blocks freed last are kept and handed out first.
   They are also the ones that the processor still has. */

#define LARGEST_SPARE (JS_ARENA_MAX_SMALL_SIZE - sizeof(JSMallocBlockHeader))
/* Beyond this, objects are freed from a queue and not from the stack. */
#define DEEPEST_FREEING 16

static INLINE size_t bill(int class) {
    return arena_block_sizes[class] - sizeof(JSMallocBlockHeader) + MALLOC_OVERHEAD;
}

/* The engine's own takes four branches, which the lengths of strings would make it guess wrong. */
static INLINE int REPLACES(arena_get_size_index)(size_t size) {
    /* By the size in words. */
    static const unsigned char classes[] = {
        0,  0,  0,  1,  2,  3,  4,  5,  6,  7,  8,  9,  10, 11, 12, 13, 14, 15, 15, 16, 16, 17,
        17, 18, 18, 19, 19, 20, 20, 21, 21, 22, 22, 23, 23, 23, 23, 24, 24, 24, 24, 25, 25, 25,
        25, 26, 26, 26, 26, 27, 27, 27, 27, 28, 28, 28, 28, 29, 29, 29, 29, 30, 30, 30, 30,
    };
    _Static_assert(sizeof(classes) == JS_ARENA_MAX_SMALL_SIZE / 8 + 1 && JS_ARENA_BLOCK_SIZE_COUNT == 31, "");
    return size <= JS_ARENA_MAX_SMALL_SIZE ? classes[(size + 7) / 8] : JS_ARENA_BLOCK_SIZE_COUNT;
}

INLINE void *REPLACES(js_malloc_rt)(JSRuntime *rt, size_t size) {
    if (likely(size - 1 < LARGEST_SPARE)) {
        int class = arena_get_size_index(size + sizeof(JSMallocBlockHeader));
        if (likely(rt->extras.spare_counts[class])) {
            unsigned left = --rt->extras.spare_counts[class];
            __builtin_prefetch(rt->extras.spares[class][left - min_uint32(left, 3)], 1);
            rt->malloc_state.malloc_size += bill(class);
            return rt->extras.spares[class][left];
        }
    }
    return stock_js_malloc_rt(rt, size);
}

INLINE void *REPLACES(js_malloc)(JSContext *ctx, size_t size) {
    void *block = js_malloc_rt(ctx->rt, size);
    if (unlikely(!block))
        JS_ThrowOutOfMemory(ctx);
    return block;
}

static INLINE void release(JSRuntime *rt, void *block) {
    if (!block)
        return;
    int class = js_rc(block)->block_size_idx;
    bool is_small = js_rc(block)->u.block_idx != JS_ARENA_FREE_NIL;
    if (unlikely(!is_small || rt->extras.spare_counts[class] == MOST_SPARES))
        return stock_js_free_rt(rt, block);
    rt->extras.spares[class][rt->extras.spare_counts[class]++] = block;
    rt->malloc_state.malloc_size -= bill(class);
}

void REPLACES(js_free_rt)(JSRuntime *rt, void *block) {
    release(rt, block);
}

void *REPLACES(js_mallocz_rt)(JSRuntime *rt, size_t size) {
    if (size > LARGEST_SPARE)
        return stock_js_mallocz_rt(rt, size);
    void *block = js_malloc_rt(rt, size);
    return block ? memset(block, 0, size) : NULL;
}

void *REPLACES(js_realloc_rt)(JSRuntime *rt, void *block, size_t size) {
    return block ? stock_js_realloc_rt(rt, block, size) : js_malloc_rt(rt, size);
}

static INLINE void drop(JSRuntime *rt, JSValue value) {
    if (JS_VALUE_HAS_REF_COUNT(value) && --JS_REF_COUNT(JS_VALUE_GET_PTR(value)) <= 0)
        js_free_value_rt(rt, value);
}

/* The interpreter is too large for the compiler to inline anything into it unasked. */
INLINE void REPLACES(JS_FreeValue)(JSContext *ctx, JSValue value) {
    drop(ctx->rt, value);
}

static INLINE void REPLACES(set_value)(JSContext *ctx, JSValue *slot, JSValue value) {
    JSValue old = *slot;
    /* The value was mostly just written in halves, and one wide load would wait until both had reached the cache. */
    slot->u = value.u, slot->tag = value.tag;
    drop(ctx->rt, old);
}

/* Of an object that nothing can reach while it is half gone. */
static INLINE void free_plain_object(JSRuntime *rt, JSObject *object) {
    JSShape *shape = object->shape;
    JSShapeProperty *keys = get_shape_prop(shape);
    remove_gc_object(&object->header);
    for (int index = 0; index < shape->prop_count; index++) {
        if (unlikely(keys[index].flags & JS_PROP_TMASK))
            free_property(rt, &object->prop[index], keys[index].flags);
        else
            drop(rt, object->prop[index].u.value);
    }
    if (object->class_id == JS_CLASS_ARRAY) {
        for (uint32_t index = 0; index < object->u.array.count; index++)
            drop(rt, object->u.array.u.values[index]);
        release(rt, object->u.array.u.values);
    } else if (rt->class_array[object->class_id].finalizer) {
        rt->class_array[object->class_id].finalizer(rt, JS_MKPTR(JS_TAG_OBJECT, object));
    }
    release(rt, object->prop);
    release(rt, object);
    js_free_shape(rt, shape);
}

/* The engine queues objects to be freed, so that none goes in the middle of another's finalizer. That is
   left to it whenever it has begun. The classes past its own are those of tokens and of lazy objects. */
static no_inline void drop_object(JSRuntime *rt, JSObject *object) {
    int class = object->class_id;
    bool is_plain = class == JS_CLASS_OBJECT || class == JS_CLASS_ARRAY || class == JS_CLASS_PROMISE ||
                    class == JS_CLASS_ARRAY_ITERATOR || class >= JS_CLASS_INIT_COUNT;
    if (!is_plain || object->first_weak_ref || rt->gc_phase != JS_GC_PHASE_NONE ||
        rt->extras.freeing == DEEPEST_FREEING)
        return stock_js_free_value_rt(rt, JS_MKPTR(JS_TAG_OBJECT, object));
    rt->extras.freeing++;
    free_plain_object(rt, object);
    rt->extras.freeing--;
}

static no_inline void REPLACES(js_free_value_rt)(JSRuntime *rt, JSValue value) {
    if (JS_VALUE_GET_TAG(value) == JS_TAG_OBJECT)
        return drop_object(rt, JS_VALUE_GET_OBJ(value));
    JSString *string = JS_VALUE_GET_PTR(value);
    if (JS_VALUE_GET_TAG(value) == JS_TAG_STRING && !string->atom_type && string->kind == JS_STRING_KIND_NORMAL)
        return release(rt, string);
    stock_js_free_value_rt(rt, value);
}

/* For text that is known to be ASCII. */
JSValue hence_new_ascii(JSContext *ctx, const char *text, size_t length) {
    if (length - 1 >= LARGEST_SPARE * 8)
        return JS_NewStringLen(ctx, text, length);
    JSString *string = js_alloc_string(ctx, length, false);
    if (!string)
        return JS_EXCEPTION;
    char *characters = (char *)(string + 1);
    characters[length] = '\0';
    memcpy(characters, text, length);
    return JS_MKPTR(JS_TAG_STRING, string);
}

/* `repeat` and `padStart` of one character, which the engine does a character at a time. */
static int REPLACES(string_buffer_fill)(StringBuffer *buffer, int character, int count) {
    if (buffer->is_wide_char || character > 0xff || count <= 0 || count > buffer->size - buffer->len)
        return stock_string_buffer_fill(buffer, character, count);
    memset(str8(buffer->str) + buffer->len, character, count);
    buffer->len += count;
    return 0;
}
